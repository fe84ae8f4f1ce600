# Submitting, comparing and estimating on the lab page

## Submitting

`submit` sends only the build, and shows it first. A page has to match that without a second copy of the rules.

| Option | Result |
|---|---|
| Send the archive, and let the lab select the build | Not built. `.env` would not be stored, but would reach the coordinator's disk |
| A directory picker | Not built. The browser's file objects have neither executable bits nor links |
| The upload rules in JavaScript | Not built. It needs a YAML parser, and the two copies would diverge |
| Chosen: send the tar archive twice, with zeros for the content that is not needed | The first copy holds only the manifest, and the lab answers with the build's paths. The second holds those too |

The page copies the headers unchanged, so it writes no tar format, and the lab checks them as for any upload. The browser test records both
bodies, and requires the digest that `submit` gets. If the page and the lab read a name differently, a file would silently become zeros, so a
path that the page cannot find is an error. A hard link needs its target's content, even if that target is omitted.

Two differences from `submit` remain. The names and sizes of omitted files reach the lab. The search for private keys and the token in
*listed* files runs on the lab, which then stores nothing. The page reads no zip.

## Estimates

A run estimates its own end only from its load on, and during the load without its experiments. So the lab starts from the duration of the
last run with the same profile, and simulates the admission of the queue. The estimates' accuracy has not been measured.

The first progress bar gave each stage the same width, so the quiet window of 300 s counted as much as the start of the services. It
now shows elapsed time over expected time. The cost is that it can move back, and that a profile's first run has no bar until its load.

## Comparing

The page compares the requirements and counts of two `verdict.json` files. Comparing each experiment needs both bundles, which are gigabytes at
full size, so the page prints the `compare` command for that.
