# Android ended the mesh service with the page's renderer

**Found by** reading. Unless a `WebViewClient` handles the loss of its renderer, Android ends the app's process.

**Fix.** `PageActivity` replaces its web view, and loads the link again once it is on the screen. A sale that was under way is in the history as "Unfinished sale".
Debian's `android.jar` is older than that callback, so `mobile/android/api-26` declares its parameter's class for the compiler alone.

**Test.** `.ci/mobile` checks the compiled method's signature. The project has no Android emulator, so the callback has never been run.
