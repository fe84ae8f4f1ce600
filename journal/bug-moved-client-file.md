# `lab credentials` replaces a token whose client file was moved (L13)

**Found by** reading, and not changed. The manual's way to replace a token is to delete its client file and run the command, and a moved file leaves the same
directory as a deleted one.

| Option | Why not |
|---|---|
| Keep the digest of a missing file | An operator who follows the manual to revoke a leaked token would leave it valid |
| Refuse until the digest is removed too | It breaks the documented procedure |

Nothing is lost: with the file put back, the command restores the old token. The manual now says to keep `clients/` and hand out copies.
