# N13-7: --timeout did not limit --create-in, or a write to a pipe

State: fixed

Found by a model that wrote none of the code.

**Cause.** Neither step took the command's context.

**Fix.** Both do. A pipe gets 1 s more, so that a result which arrives at the timeout is still written.

**Tests.** `TestTimeoutEndsTheCreationOfCredentials`, `TestTimeoutEndsTheWriteToAnUnreadPipe`.
