# A Python scan failed once the main thread had ended

**Found by** an independent test of the Python client.

**Symptom.** A scan raised `RuntimeError` in a thread that outlived the main thread, and in an `atexit` handler.

**Cause.** `ThreadPoolExecutor` refuses work once the interpreter has begun to shut down.

**Fix.** Each page has a plain thread. If none can start, as at the shutdown of later versions of Python, the caller's thread reads the page.

**Tests.** `test_scan_runs_after_the_main_thread_has_ended`, `test_scan_runs_if_no_thread_can_start`. **Cost.** None.
