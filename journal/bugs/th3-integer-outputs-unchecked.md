# TH3: the check on unusual images ignored integer outputs

State: fixed

Found by a model that wrote none of the code. A network that ends in `ArgMax` kept `int8`, and certified class 0 for a night frame whose float32 scores were 0.15, 0, 0.01 and 0.84. With `Softmax` instead, the builder dropped `int8`.

**Cause.** The error of one image, which [KE3's fix](ke3-small-values-rounded.md) uses for the guard's limits, the unusual images and the precise graph, read only float outputs.

**Fix.** It now includes the share of changed integers. That alone is weak, since 19 images can all keep their class despite a large error. So for a model with such an output, the builder also compares
the float operands of each node that gives integers or Booleans. On the tester's model their error is 0.51, and `wide` is used.

**Test.** `TestIntegerOutputsAreCheckedOnUnusualImages` and `TestChangedIntegersCountAsAnError`.

**Cost.** More such models get `wide`, or only the precise graph. No trained model was measured again. Scores that differ by less than the precision's error can still swap.
