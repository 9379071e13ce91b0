# A large upload never ends if S3 completes it slowly

- **Found by:** A tester, a model.
- **How it shows:** An object of about 1 GiB or more can never be stored through a controller if S3 takes over 31 s to complete its multipart upload, although S3 keeps the reply alive with white space, as Amazon documents. A smaller object outlasts the same delay.
- **Cause:** Read. crates/farm/store/src/s3.rs, `Clients::call`: a request whose body has 8 KiB or more, as a list of some 100 parts does, gets one limit for its whole reply, instead of a limit between its pieces. The upload is then aborted and begun again.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a reply that keeps coming is waited for, whatever the size of the request.
- **Test:** [its reproducer](../../reproducers/open/large-upload-never-ends-if-s3-completes-slowly.sh).
