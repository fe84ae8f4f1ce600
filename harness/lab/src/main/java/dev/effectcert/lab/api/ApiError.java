package dev.effectcert.lab.api;

/** The body of every error response. */
public record ApiError(String error) {}
