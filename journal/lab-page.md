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

## Outages

Reproduced on a lab of six nodes with TLS, the default lease of 10 s, and 2,000 stored runs. The times are single observations of the page's text, sampled every 0.1 s. The run after the change shared its four cores with a build.

| Fault | Before | After |
|---|---|---|
| The active coordinator is paused | "6 of 6 nodes healthy" for 30.7 s. The page never reached the successor | "health unknown" at 3.5 s, the paused node named at 9.5 s, and the successor's runs at 29.7 s |
| Two witnesses are paused | "4 of 6" at 5.8 s. From 10.1 s on no nodes, and "waiting for the registry" | "4 of 6" at 6.2 s, "health unknown" at 9.2 s, and both witnesses named from 12.3 s on |

There were three causes. One loop fetched the health and then the view, each with a timeout of 30 s. Only an active coordinator monitored the nodes, and without a registry none is active. And the page knew one URL.

| Option | Result |
|---|---|
| A shorter timeout for all requests | Not built. A slow lab would never load a view |
| Chosen: a loop for the health, with a timeout of 3 s. The view turns gray after 3 s, but its requests go on | A wrong "unknown" costs a notice for a few seconds, and no request |
| Let a standby answer `GET /lab` | Not built. Clients find the active coordinator by that 503 |
| Monitor the nodes from every standby, always | Not built. It multiplies the polls of 100 nodes for a rare case |
| Chosen: `GET /nodes` probes on demand, and all callers share a result for 1 s | It lacks the agents that only announced themselves, and the state `witnesses-unreachable` |
| After a failover, link to the other coordinator | Kept as the fallback. The token is stored by origin, so the user signs in again |
| Let a standby forward requests | Not built. It does not help when the page's own coordinator is the one that hangs |
| Chosen: cross-origin requests between the coordinators' URLs | The token goes only to the URLs that the client file has too |

The page follows a failover only if its own URL is a configured one. Behind a tunnel, `127.0.0.1:7401` would be a process on the user's machine. Vert.x's CORS handler refuses
unknown origins, and browsers send `Origin` with every POST, so the handler gets only the requests of the known ones.

The notice lies outside the page's flow. Otherwise each slow answer would move the row that the user is about to click.

## Lists and navigation

The list of runs asked for each build's history, one after another, to mark passes of failed builds. With 25 rows, a reload took 43 requests with the static files, and 446 to 525 ms on loopback. The list now
names its failed builds: 5 API requests, and 237 to 245 ms with 39 more runs in the queue. A run on cores that a build was using, from a standby's URL, took 1.2 s, of which 1 s was the wait for the next refresh. A failover now refreshes at once.

Back keeps the old view's nodes for 20 history entries. Storing form values in `history.state` cannot restore a chosen file. The search box fired `change` on losing the focus, which replaced the view between the press and
the release of the button. It now filters on each key, and changes the URL in place.

## Offering profiles

`POST /runs/estimate` needs an uploaded build, but the page promises to upload nothing before the user confirms. So the preview, which has the manifest, applies the submission's own checks to each built-in profile.
That raised a first preview from 66 ms to 949 ms, on a coordinator limited to C1.

## Tests

The browser used to accept any certificate. It now trusts only the lab's authority, so the test covers the certificates' names and key usage. A certifying run is too large for a test, so the certified build is a stored record.
The outage checks pause both coordinators, which makes "health unknown" a lasting state instead of a race with the takeover. All checks share one lab.
