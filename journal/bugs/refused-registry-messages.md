# Refused registry messages exhausted a controller's memory

**Found** by an independent model test of the guards. A peer with a worker's certificate sent lease requests and read nothing; the controller grew from 24 to 754 MiB.

**Cause.** The registry answered each with an error on the raw connection, outside the session's queue limit, and left it open.

**Fix.** A refused registry message closes the connection, like any other. The session also checks its queue before each message, which bounds the registry's other answers and those to forwarded requests.
An `Error` message no longer resets the idle timeout.

**Test.** The regression case `refused_registry_messages_exhaust_controller`.
