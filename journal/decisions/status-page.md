# The status page

## Problem

A trial in a browser on five nodes found that the page misled during faults: it kept an old verdict for 15 s,
showed less data while nodes were down, charted an old p99, and looked live after its own node had stopped. It had
no jobs, search or history, and needed a mouse and a wide screen.

## Decisions

| Fault | Cause | Choice | Rejected |
| --- | --- | --- | --- |
| "Partly unavailable" for 15 s | The delay was 5 times the reply's duration, to spare large clusters. A paused peer makes one reply take 4 s | The interval follows the node count, and includes the request | Hiding the first such verdict: it is true when it is collected |
| A hung node looks live | Only the 15 s timeout changed the badge, and nothing else changed | After 6 s the page turns gray, and links to other nodes. The request continues | A 6 s timeout: a slow reply would never arrive. Fetching from another node: nodes refuse other origins |
| Data falls | A partition without a leader has size 0 | The last complete sum, with its time | A partial sum with "at least" still falls |
| An old p99 | Only a status request advances a node's window, so the first 5 s of answers cover all the time since the previous viewer | The node advances the window on a timer, which also corrects `cluster status --json` | `abd341e` hid the p99 of each node that the page had not asked for 5 s. That took more code, and left the command wrong |
| No recent changes | No component records them | The handler compares successive reports, so a reload keeps the list | Polling without a viewer: every node would ask every node |
| No search by key | The browser has neither XXH3 nor the exact bounds | `/partition.json`, from the cached status | Sending the bounds: they can contain keys |
| A refresh clears the selection | Every element was replaced | `dom.js` patches by key, and moves other rows around the one in use | Suspending refreshes during a selection shows old figures as current |
| A spike compresses the axis | A linear axis | A logarithmic axis | Clipping hides the size of the spike |

The slow node that turned green was already fixed by the health model. With 80 ms added to each sync, an idle node
without leaders stayed first and "disk slow" for all of the 120 s that it was watched.

The tests used `chromium --dump-dom`, which cannot type, tap or watch one page through a fault. They now use chromedp.

## Measurements

Five nodes and 20 partitions on 4 shared CPUs of a loaded machine, three runs of each version. The badge was read every
100 ms. The peer was paused about 0.4 s before a refresh, which is the case that shows the verdict.

| | Before (`37bae91`) | After |
| --- | --- | --- |
| Duration of "Partly unavailable" after SIGSTOP of a peer | 15.5, 15.5, 15.6 s | 1.5, 1.6, 1.6 s |
| From that SIGSTOP until the badge leaves "Healthy" | 4.4, 4.5, 5.0 s | 4.4, 4.4, 4.9 s |
| From SIGSTOP of the serving node to "No current status" | 15.7, 15.7, 16.2 s | 6.4, 6.4, 6.9 s |

The second row is the status collection's wait for a silent node, 3 s and then 1 s through a proxy.

A generated status of 1,000 nodes and 50,000 partitions is 4.5 MB, and took 123 to 343 ms to fetch on loopback. In
9 refreshes the browser had 15 tasks over 50 ms: one of 656 ms, and the others up to 124 ms. This does not measure the
collection from 1,000 real nodes.

## What only the screenshots showed

- A list of 151 problems looked like one of 10, because nothing said that it scrolls. Its heading now counts each kind.
- "No job is running" appeared during an outage, although a job may report to a node that does not answer.
- The result of a search by key stayed after that partition had split. It now has its time.

## A second trial

| Fault | Cause | Choice | Rejected |
| --- | --- | --- | --- |
| Two of five nodes were each "isolated" | 15 s after the majority has gone, a node loses its lease and accepts no Raft message. A probe of 18 s missed that | The node reports `no_majority` if another node still answers its polls | Deriving it in the status: a caller that reaches both sides of a network partition sees no minority, and the log and the metric would stay wrong |
| A backup flipped between 0% and 100% | A job counted as current up to a lag of 2 s, and a backup's rounds are 5 s apart | Each kind of job has its own limit | |
| A stalled backup stayed at 99% | Restarted rounds add up their repeated work | The process reports a stall after 15 s without new work | A rate of 0: a search can yield no record, and a restarted round yields some |
| Data fell after a restart | A new leader reports 0 until its first estimate | The last complete sum, as for a partition without a leader | |
| The scan rate fell for 30 s | The status showed the balancer's moving average | The node's last window. The balancer keeps its average | Shortening that average: it would change the balancer's decisions |
| The scan rate was 0 during exports, which only a screenshot showed | Only live replicas counted their pages, and an export reads the pins of a cut | One counter for the node | Crediting the live replica: a pin outlasts its splits and its removal |

With two of three nodes restarted four times, 4 of 28 reports had 34 to 42% of the data size before the change, and none fell afterwards.
