# Examples published records twice or too early, or destroyed their output

**Found by** an independent test, and a review of the examples.

| Program | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| `parquet_job.py` | After a SIGTERM and a change of `--segments`, it published 40,000 rows for 20,000 keys. The workers of the first run lived on, and added their files after the check of the directory | Workers exit with their parent. Runs exclude each other by a lock on the directory, which is checked again before it is published | `test_workers_of_a_killed_job_add_no_file_to_a_run_with_other_segments` |
| `dask_export.py` | It removed its marker without a sync, so a power loss could leave short files that `import` accepts | It syncs each file and the directory first | `test_dask_example_syncs_its_files_before_it_removes_its_marker` |
| The three resumable scans | A rerun emptied the finished output, even if the cluster was down | They truncate once the cluster has answered | `TestExamplesResumeAfterAKill` |

**Cost.** One sync for each file.
