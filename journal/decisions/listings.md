# Listings

## Problem

A user's page of 50 records waited in the same queues as a job's page of 1 MiB. In a photo service on one-core nodes, beside 40 unpaced jobs, a listing had a p99 of 153 to 309 ms through Go, and 775 to 1,033 ms
through HTTP beside HTTP jobs. The target is 20 ms.

A prototype put such pages at the front of the scheduler's queue, and let them skip every budget. It reached 38 to 80 ms, and a job with a small limit could have used it to take all memory.

## Decision

| Part | Choice | Why |
| --- | --- | --- |
| What counts | One tag, and a result within 200 records and 256 KiB | No new API, so clients of 0.3.0 gain too. Python's `scan` has no limit, so the first page of a prefix is tried as well |
| A page that turns out larger | It is discarded, and read again as an ordinary page | Nobody gets a shorter page than before. The waste is at most 200 records or about 1 MiB |
| Memory | A further quarter of the budgets of pages | It also bounds how many listings run at a time |
| The worker | A listing borrows one, within the share of one class | The slice of an HTTP job's page takes many times as long as a listing |
| Yields | None for 1/8 of a core, and for 3 ms at a time | See below |

The gateway asks the leader to refuse a page that is no listing. It would otherwise hold memory of listings while that page waits behind jobs.

## Yields were the tail

With its own memory and class, an HTTP listing was still slow. A yield is exclusive on one core, and a listing is woken by the poll of another goroutine's yield, so it always met a held lock.
It then waited in line with every decoder and writer of the gateway, at each of its steps. I inferred that from the code, and only measured the remedy.

Beside 40 HTTP jobs, with all clients on one CPU of a busy machine, alternating; p50 and p99 in ms:

| | Listing | Get | Write |
| --- | --- | --- | --- |
| Listings always yield | 24, 383; 11, 56 | 4.2, 19; 2.9, 16 | 7.2, 21; 6.2, 29 |
| With the foreground share | 6.9, 25; 6.4, 23 | 3.2, 17; 2.8, 16 | 6.5, 19; 6.1, 20 |

On a quiet 32-core machine, with three one-core nodes behind 1 Gbit/s links and 40 unpaced Go jobs, 150 Go listings a second had a p50 of 3.2 ms, and a p99 of 8.4, 8.0 and 7.8 ms in three runs.

## A job that uses listings

Three nodes shared one CPU. One client kept 200 listings of 200 records in flight, beside a job, and a user who alternated a write and a listing. One run each, on a busy machine:

| Servers | Its listings a second | The job's records a second, without; with it | The user's write p99, ms | The user's listing p50; p99 |
| --- | --- | --- | --- | --- |
| Before | 1,967 | 1.40; 1.03 million | 9.6 | 7.0; 18 |
| After | 1,241 | 1.20; 1.17 million | 5.9 | 6.7; 26 |

So nothing starves, but beside such a job a user's listing gains nothing. Over HTTP and gRPC, a client is a connection, so a job with many connections gets many turns.

## What I got wrong

A borrowed slice at first advanced the scheduler's virtual time, as other slices do. Listings were then always level with it. With a strict comparison the second listing beside one long slice had to wait,
and any tolerance would have let listings borrow without end. A borrowed slice now leaves that time alone.
