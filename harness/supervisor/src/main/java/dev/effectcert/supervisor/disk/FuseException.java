package dev.effectcert.supervisor.disk;

import java.io.IOException;

/** An error that the file system returns to the engine. Any other exception is a failure of the harness. */
final class FuseException extends IOException {
    static final int EPERM = 1;
    static final int ENOENT = 2;
    static final int EIO = 5;
    static final int EEXIST = 17;
    static final int EINVAL = 22;
    static final int EFBIG = 27;
    static final int ENOSPC = 28;
    static final int ENAMETOOLONG = 36;
    static final int ENOSYS = 38;
    static final int ENOTEMPTY = 39;
    static final int EOPNOTSUPP = 95;

    private static final long serialVersionUID = 1;

    private final int errno;

    FuseException(int errno) {
        super("errno " + errno);
        this.errno = errno;
    }

    int getErrno() {
        return errno;
    }
}
