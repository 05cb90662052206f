# A scan never ended

**Found by** CI, where a test of `browser/codes.test.js` failed in at least three runs. There were two causes.

## Some stalls' codes could not be read
**Shown.** A page stayed at "Scan a code" in front of a request. The same request was read beside another stall's face, and each of three that had failed was unreadable again beside its own.

**Cause.** The till shows the payee's face just above her code. Some faces are a dark island in a light ring, like the three corners of a QR code.
The decoder takes corners in the order in which it meets them. It built a grid on the face, which used up two true corners. So a browser with no decoder of its own could not read that stall's screen when held straight.

**Fix.** If a grid is found and says nothing, the picture is tried upside down, where the true corners come first.
`a_code_is_read_beside_a_face_that_looks_like_its_corner` fails without that.

| Decoder | Random stalls' screens that it could not read, of 1,677 |
|---|---|
| Before | 10 |
| After | 0 |

Each screen was a screenshot of the till, passed through a video frame and shrunk as the page does.

**Cost.** A blurred code is searched twice. A picture with no grid is searched once, as before.

**What failed.** Painting out the corner of the false grid read the three real screens, but left 89 of 115 failures in drawn pictures.
Over 500 scans through the fake camera, and 4,000 bare codes, had all passed, since they had few faces or none. That sent us after the camera instead.

## A slow screenshot could not film an animated code
**Shown.** With 14 copies of the file on eight busy cores, "a restarted phone catches up…" failed 40 times in 42.

**Cause.** The test kept a screenshot only if the code was the same before and after it. A frame is shown for 250 ms, so where a screenshot took longer, none was ever kept. The product was not at fault.

**Fix.** The test copies each frame that the page shows for 100 ms, and holds it in the code's place during the screenshot. It also takes screenshots until two are alike, and replaces the film by a rename. Its steps, assertions and time limits are the same.
An independent reader showed that a first version, which laid the copy over the page, passed with every code invisible.

## Found by reading
| Fault | Fix |
|---|---|
| A camera that was busy or missing was never tried again, and the page only offered a photo. | It is tried each second. |
| A camera that was taken away in mid-scan left its last picture frozen. | It is opened again. |
| A camera that opened and gave no picture was awaited without end. | It is opened again after 10 s. |

"A camera that is busy, missing, taken away or blank…" stages these in turn, and fails on the code before.
A device with no camera is now asked for one each second while a scanning screen is open.
