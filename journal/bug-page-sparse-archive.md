# The lab page refused a sparse tar archive

**Found by** the independent tests of 0.4.0, as a lead.

**How it showed.** A valid archive from `tar --sparse --format=posix` was called corrupt.

**Cause.** The page replaces the content of unsent files with zeros, and a pax entry's content starts with its sparse map. The page also ignored that entry's real name, and the further map blocks of the GNU format.

**Fix.** The maps count as headers, and `GNU.sparse.name` is the path.

**Test.** `LabPageTest` selects a sparse archive of each format.

**Cost.** The offsets of an unsent file's holes reach the lab, as its size does.
