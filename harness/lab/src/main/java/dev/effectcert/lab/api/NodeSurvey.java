package dev.effectcert.lab.api;

import java.util.List;

/** The configured nodes as {@code coordinator} reaches them, whether or not it is active. No node has {@code used}. */
public record NodeSurvey(String coordinator, List<NodeStatus> nodes) {}
