# `status` and the page said healthy while every relay hung

- **Found by** an independent model test of the status page.
- **Symptom.** With both relays stopped, the verdict was degraded for 3 minutes and then healthy, with both relays ready. With one relay it was healthy throughout.
- **Cause.** A relay counts as silent only while another one reports, so that a paused controller moves no stream. The views used the same rule.
- **Fix.** For the views, a relay is ready, and there is room, only if some relay has reported within 1 s. Otherwise the verdict is failing.
- **Rejected, on paper.** Changing the rule of silence itself: after each pause of a controller, every relay would be silent at once.
- **Cost.** A controller that is cut off from all relays calls the cluster failing. Its finding names itself.
- **Test.** `test_verdict_is_failing_while_every_relay_hangs`, in Chromium.
