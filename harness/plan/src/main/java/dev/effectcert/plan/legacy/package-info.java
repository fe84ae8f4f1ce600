/** Reads the schedules of bundle formats 1 and 2, whose scenarios ran on the main deployment. No new run uses it. */
package dev.effectcert.plan.legacy;
