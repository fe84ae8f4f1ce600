package dev.effectcert.verdict.task;

import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.checker.JudgedCells;

/** A verdict, and the judged cells behind it, which a report would otherwise have to judge again. */
public record JudgedRun(Verdict verdict, JudgedCells cells) {}
