# The judge ignored a service that exited in the quiet window

**Found by** reading `QuietWindow.findProblem`, in the review of 0.5.0.

**Symptom.** None. The agent restarts the window when a service exits or becomes ready, so no run was sealed with such a window. But the judge, which checks the hosts by itself, would have accepted one.

**Fix.** `QuietWindow` needs each service that exited to be ready again before the window.

**Test.** `QuietServiceTest`.

**Cost.** None.
