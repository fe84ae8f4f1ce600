package dev.effectcert.protocol;

/** A usage error. The message names the input and the cause, and the command line exits 64. */
public class InvalidInputException extends RuntimeException {
    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }
}
