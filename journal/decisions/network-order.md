# Pinning the order of sites and operators

Layouts name a site by its index in the description. Swapping two sites by hand and restarting the workers
made `sites: [south]` count 50,541 persons instead of 22,882. Only a reload had checked the order.

| option | catches | misses |
|---|---|---|
| derive the order from the list of nodes | hand edits | refuses valid descriptions after a node was removed |
| each node keeps its last description | edits after its first start | an empty disk, a new node, `network check` |
| a checksum in the description | hand edits, offline | descriptions of 0.1.0; two forks that admit sites in different orders |
| control records the order | all of those, at the first contact | `network check` |

The last two together cover each other's gaps. The editor verifies the checksum before it writes a new one,
or an admission would have made a swap valid. For a network of 0.1.0, control takes the first record from its
description only if the last epoch's watermarks have the same order.
