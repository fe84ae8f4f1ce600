package dev.effectcert.bench;

/** A benchmark got a wrong answer or none, so it has no result. */
public final class BenchmarkException extends RuntimeException {
    public BenchmarkException(String message) {
        super(message);
    }

    public BenchmarkException(String message, Throwable cause) {
        super(message, cause);
    }
}
