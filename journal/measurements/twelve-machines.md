# Where a hop's time goes on twelve machines

## Question

One machine cannot answer these, because its packets cost no queue and it has a third of the cores:

1. With shared connections and the packet budget, what are p50 and p99 on twelve eight-core machines, from 40,000 to 150,000 payments a second? The simulator predicts 42 and 95 ms at the top.
2. Why does a hop take longer as payments rise, while the loops are a third busy? The candidates are the network's own queues, threads that wait for a CPU, the packet gap, and the load generators.

The smallest cluster for that is the twelve servers and six eight-core generators. Every machine records its network floor, and each thread's time on and waiting for a CPU.
