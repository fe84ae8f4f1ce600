# What `submit` uploads

## Problem

The default of `files` is the whole directory, and a list of secret names guarded it. A trial stored `.npmrc`, `id_rsa`, `.netrc`,
`prod.env` and another lab's client file. Archives were not checked at all.

## Options

All but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| A longer list of names | Fails open for the next name |
| The files that Git tracks | Builds are mostly untracked, and an archive has no index |
| An allowlist of extensions | `deploy.sh` and `settings.py` hold secrets too |
| Send only the commands' files, and omit the rest | A missing module costs a run, and a local run would have another digest |
| Refuse any file that the manifest does not name | Chosen. It breaks `submit` for a build of several files without `files`, once, with the remedy in the message |

The message suggests only the commands' own files. A suggestion that listed the directory would be followed, secrets included.

Hidden files below a listed directory are omitted and not refused, because `node_modules` has hundreds. They left the local
digest too, so that one build has one digest. An agent verifies a stored archive without that rule, so a build that 0.2.0 stored
keeps its digest.

## Links

Following links broke Node, which resolves modules from a script's real path, and leaked their targets. A link that is kept
reveals only its text. Extraction creates links last, so nothing is written through one. A lexical check of targets is not enough:
with `self -> .`, the target `self/..` looks inside and is not. The scanner resolves each on the file system.

## Images

umoci is maintained by the Open Container Initiative and packaged by Debian. It reads only tagged OCI layouts, so the agent
rewrites each format as one, which also saves installing skopeo. The agent reads every layer first, because umoci bounds no size.

The programs that enter a sandbox come from the machine's `/usr`, and an image may have no shell. So the change of root comes
last, in a nested user namespace, and no capability is ever passed to the engine's user.

A wrong guess: that layers are well-formed tar archives. `umoci insert` 0.4.7 does not pad the last entry, and the first real
image was refused as truncated.

Another: that `index.json` is the better source when an archive also has `manifest.json`. Docker 25.0 listed layers there in the wrong order, and
omitted untagged images (moby pull requests 47160 and 47232). Archives of real tools were then unpacked, from the test data of wagoodman/dive and from skopeo 1.9.3:

| Archive | Before | Now |
|---|---|---|
| `docker save` in the old layout, kaniko, and skopeo's `docker-archive` | Unpacked | Unpacked |
| `docker save` in the OCI layout | Refused as corrupt | Unpacked |
| skopeo's `zstd` and `zstd:chunked` | Refused | Unpacked |
| OCI archives with gzip, eStargz and plain layers, read as for arm64 | Not tried | Unpacked |

Every layer is now written uncompressed while it is checked, so umoci needs no decompressor. That takes as much scratch space again as the
image, and headers therefore count towards its limit.
