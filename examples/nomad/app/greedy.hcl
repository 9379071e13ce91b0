# Its buffer is twice its limit.
job "greedy" {
  type = "batch"

  group "greedy" {
    restart { attempts = 0 }
    reschedule { attempts = 0 }

    task "copy" {
      driver = "exec"

      config {
        command = "/bin/busybox"
        args    = ["dd", "if=/dev/zero", "of=/dev/null", "bs=64M"]
      }

      resources { memory = 32 }
    }
  }
}
