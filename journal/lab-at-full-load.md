# Certifications on a lab of many machines

## Questions that one machine cannot answer

1. Where does the time of a certification go on agents of 8 cores, alone and when several runs share the lab?
2. Why does a load deliver almost nothing at first on a busy lab? On one machine it takes 2 s to reach its rate.
3. Do the changes to placement, admission and scheduling shorten a deadline day against 0.5.0, with right verdicts and power losses at the peak?
4. What breaks at 1,000 hosts?

Questions 1 to 3 use the smallest lab on which two certifications run at once and others wait: eight agents of 8 cores, three witnesses and two coordinators.

A fifth arose from the first runs: can cells work on the agents that have only the hosts of a load, without slowing it or adding noise? It uses a second lab of five agents.
Question 4 and the single certification use 24 agents, as the earlier figures did: 1,000 hosts need 20 of them.

## The machines

All are virtual machines with AMD EPYC processors, TLS and a round trip of 3 ms or more. Their network uses their processors, and their speed drifts by a third within minutes even without stolen time.
The **small lab** has nine agents, of which one takes only cells, one shard and two coordinators. The **large lab** has 24 agents and two shards. Witnesses and coordinators have 4 cores.
The **limit** is the agents' processor time divided by their cores. `benchmarks/lab/submit_together.py` drove the runs, and `machine_time.py` sampled the machines. Expected outcomes are model-labelled.
All trials together took 584 core-hours.

Two mistakes cost the first 35 minutes:

- The small lab began with eight agents, as planned above, and ran only one certification at a time. 200 hosts need four agents, and the eighth took only cells.
- The daemons were started with `&`, so they led no session and could not raise their weight. On c7bf4387, `effectively-once` then had 7,266 `AgentStalled` records of up to 10.7 s, and was `runner_blocked`.
  Figures marked † come from such a lab. The manual now says to use `setsid`.

## One certification on 24 agents

The reference engine, seed 4711, quiet floor 5 s. The releases alternated on the same machines, with new daemons for each run. Every run passed. Steal was at most 1%.

| In the order run | Harness time | Processor seconds | Limit | Cells | Load: start, half, 90%, last | Experiments: half, 90%, last |
|---|---|---|---|---|---|---|
| 0.5.0 | 168 s | 11,791 | 61 s | 454 | 36, 90, 117, 132 | 79, 106, 140 |
| 531d9924 | 170 s | 10,409 | 54 s | 825 | 26, 57, 72, 96 | 55, 98, 163 |
| 0.5.0 | 140 s | 10,254 | 53 s | 506 | 24, 44, 57, 64 | 68, 94, 133 |
| 531d9924 | 163 s | 7,877 | 41 s | 893 | 14, 31, 39, 43 | 47, 87, 157 |
| 0.5.0 | 125 s | 8,030 | 42 s | 646 | 14, 29, 39, 44 | 55, 81, 121 |
| 531d9924 | 186 s | 7,232 | 38 s | 966 | 13, 29, 40, 46 | 46, 79, 181 |

**The new version is slower: 1.22 times by the medians, where 0.7 was required.** It runs 3% more experiments, and reaches 90% of them slightly sooner. All of the loss is in the tail, which grew from about 39 s to between 65 and 102 s.
The falling processor times of both versions show the machines' drift.

| The first run of 531d9924 | User | Kernel | Network | Disk | Idle | Steal |
|---|---|---|---|---|---|---|
| Start and races, to 26 s | 30% | 11% | 1% | 0% | 57% | 1% |
| To 90% of the load, at 72 s | 49% | 17% | 2% | 0% | 30% | 1% |
| To 90% of the experiments, at 98 s | 16% | 8% | 2% | 0% | 73% | 2% |
| The tail, to 163 s | 4% | 3% | 0% | 0% | 92% | 1% |

**Why the last ones were last** was examined in one run of 3716d39b, which took 183 s. One experiment on a schedule's tick held its cell for 102 s. That cell then took an experiment on a long timer for 33 s, and the restagings of both took 24 s more.
The time of 102 s was a misreading; [the order of jobs](job-order.md#the-tail-on-a-lab) has the true chain.
Three other experiments lasted 81 to 93 s. So a chain of waits bounds this run, and more machines or cheaper work cannot shorten it. [The order of jobs](job-order.md) has a guess at why single jobs last so long.

## Deadline day

Four teams submitted unmodified certifications, 15 s apart, to the small lab. That is 18 cores for each run, against 17 on the full-size day without its cancelled builds.
After about 510 s a witness, the agent with only cells and the active coordinator lost power, 10 s apart and for 30 s each.
Three equal labs ran side by side, first 0.5.0 and then 531d9924 on the same machines. So the days are paired, but not alternating.

| | 0.5.0, on labs 1, 2 and 3 | 531d9924 |
|---|---|---|
| Last verdict | 1,861; 1,932; 1,959 s | 1,511; 1,394; 1,519 s |
| Ratio to 0.5.0 | | 0.81; 0.72; 0.78 |
| Processor seconds | 78,400; 83,900; 86,700 | 64,900; 66,200; 73,000 |
| Limit | 1,089; 1,165; 1,204 s | 902; 919; 1,014 s |
| Steal | 3; 1; 1% | 2; 1; 1% |
| Experiments on lab 1 | 14,818 | 15,268 |
| DBOS, expected `pass` | `pass` at 1,091; 1,118; 1,178 s | `pass` at 1,088; 993; 1,086 s |
| `effectively-once`, expected `pass` | **`blocked`** at 1,276; 1,295; 1,407 s | `pass` at 1,230; 1,236; 1,302 s |
| `reference`, expected `pass` | `pass` at 1,484; 1,516; 1,519 s | `pass` at 1,503; 1,335; 1,395 s |
| `effectively-once-rare-rerun`, expected `fail` | `fail` at 1,861; 1,932; 1,959 s | `fail` at 1,511; 1,394; 1,519 s |
| From the stage `load` to its first effects, in the three later runs | 15 to 60 s | 1 s |
| The duration of DBOS's load | 484; 471; 477 s | **579; 502; 634 s** |

**The required 0.7 is missed, and no correct engine is blocked any more.** The findings were not compared with the variants' own logs.

The slowest day of 531d9924, on lab 3:

| Run | Hosts start | Load: start, half, 90%, last | Experiments: half, 90%, last | Verdict |
|---|---|---|---|---|
| DBOS | 6 | 92, 429, 672, 726 | 242, 688, 777 | 1,086 |
| `effectively-once` | 748 | 770, 810, 831, 837 | 853, 967, 997 | 1,302 |
| `reference` | 851 | 886, 953, 985, 993 | 990, 1,046, 1,089 | 1,395 |
| `effectively-once-rare-rerun` | 1,055 | 1,077, 1,112, 1,135, 1,140 | 1,161, 1,190, 1,210 | 1,519 |

| Seconds | User | Kernel | Network | Disk | Idle | Steal | Least and most busy agent |
|---|---|---|---|---|---|---|---|
| 0 to 90 | 42% | 12% | 2% | 0% | 44% | 0% | 32%, 73% |
| 90 to 600 | 49% | 22% | 4% | 0% | 24% | 1% | 69%, 84% |
| 600 to 900 | 52% | 24% | 4% | 0% | 19% | 1% | 76%, 86% |
| 900 to 1,200 | 55% | 24% | 3% | 0% | 17% | 1% | 72%, 87% |
| 1,200 to 1,519, the last quiet windows | 18% | 10% | 2% | 0% | 70% | 0% | 24%, 36% |

What stands in the way:

- **The other three runs wait for DBOS's whole load,** for 610 to 750 s. It has five agents, and the three that remain hold 192 hosts, not 200. That load is bound by the machine of its services, at about 85% busy.
  Without a machine for the services it made 1,800 effects a second instead of 4,050†, so packing it would not help.
- **The last window** of 305 s cannot be filled with work. With it, even fully busy processors would need about 1,200 s, or 0.62 of 0.5.0.
- **Idle deployments cost much.** On 818b22ed, DBOS's 378 cells and 200 hosts used 20 cores while they only waited.
- **The loss of the agent with only cells** made DBOS repeat 670 to 1,320 experiments, since cells seal only at the end of their run.

## Cells beside a load

During DBOS's load, the four agents with its hosts were 30 to 40% busy†, and took no cell.

| Jobs start on those agents | Trial | Result |
|---|---|---|
| Never | DBOS on five agents† | 1,860 effects a second; 606 experiments done 50 s into the load |
| Below 70% busy | The same† | 1,770 effects a second; about 1,060 experiments |
| Below 70% | `effectively-once` on five agents† | `pass`, with a detection power of 99.6, 98.8 and 98.4% |
| Below 90% before the load, and 50% during it | DBOS on the small lab | About 45 cells started on each during the races, and those agents then stayed over the limit |
| **Below 70% from the hosts' start to the load's end** (chosen) | The three days above | Those agents are about 70% busy. The detection power was at least 98.2% in all twelve runs |

**It may have a cost that the short trial hid.** DBOS's load was 7 to 33% longer than with 0.5.0 on all three labs, and the other runs wait for it. The cause is not established.
On two labs the rate hardly rose once the experiments had ended, but their cells were still polling then. A day with this rule alone turned off would decide it, and was not run.

## Earlier states of the code

- c7bf4387† took 293 s and 10,600 processor seconds for one certification of the reference engine on eight agents, 85 s of them after 90% of the experiments.
- On 818b22ed, `effectively-once` was `runner_blocked` on the small lab, by 7 repeats of starved hosts. Its longest stalls, of 2 to 4.5 s, came while another run's hosts started beside its cells. 2fd4f0f9 limits those starts.
- In the same day **DBOS was `blocked`,** for a workflow that never completed. PostgreSQL 15.18 had answered the workflow's last `UPDATE`, in a race, with `new multixact has more than one updating member`, and DBOS did not repeat it.
  So the verdict describes what happened. The six days above did not meet that error.

## 1,000 hosts

`rare-duplicate` with 20,000,000 effects and a quiet floor of 5 s ran once on the large lab, on 6f701f5b and without faults of the lab. Its load began at 30 s, delivered effects a second later, and made 51,000 a second.
All experiments had ended at 193 s. After that the services' agent was 72% busy and the others about a third, with 2% steal.

**It broke at 17.6 million effects:** the logs on one agent passed `isolation.logMib`, at 1,024 MiB, and the run was aborted. The variant logs every effect. The limit follows an agent's number of hosts,
but a fast agent also takes the workflows of slower ones, which is the likely cause. The verdict at 418 s was the expected `fail`, for the repeated effect. A correct engine with such logs would have been `blocked`. Storing its files took 142 s more.

Once, three agents also logged `Cannot delete the files of run` with a `NoSuchFileException`, as if two releases of the run had overlapped. That was not examined.
