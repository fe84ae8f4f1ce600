-- A commit returns before it is on the disk, so a crash of the database can undo it.
ALTER ROLE engine SET synchronous_commit = off;
