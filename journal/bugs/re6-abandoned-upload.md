# RE6: a certified job's input was neither kept nor counted after its relay had paused

State: fixed

Found by a model that wrote none of the code. The owner's only worker paused during an upload, and the device uploaded to the replicas. `job input` then said that the input was not kept, and no counter showed it.

**Cause.** The relay still had the request, so the job's end left its task open for a resumed upload, and started no pull. That task later ended as one that no job had.
A worker also had only one task for a job. So a request that the relay read after the job's end canceled a running pull, and its offers made the replicas drop the input.

**Fix.** The pull has a task of its own, beside the open one. A request or an offer no longer removes a retained task, at the relay or at a replica. A pull that fails is counted, unless the upload has brought the input.
To refuse the open request instead would restart the upload of a device that only lacks its ack.

**Test.** `TestRelayKeepsTheInputOfAnUploadThatTheDeviceAbandoned`, with the request before and after the end.

**Cost.** If the device does resume, the relay may get the input twice.
