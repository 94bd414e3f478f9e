# C15: anonymous streams with nested groups held twice the documented memory

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 1,000 streams with 9,990 nested unknown protobuf groups each added 398 MiB, mostly in goroutine stacks.
- **Cause.** Protobuf skips unknown groups recursively, without regard to its `RecursionLimit` option.
- **Fix.** The device API rejects a message with a group as `invalid_argument`. Proto3 has none. Other unknown fields are still ignored.
- **Test.** `TestUnknownFieldsAreIgnoredAndGroupsAreRejected`.
- **Cost.** One more pass over a message's fields.
