// All helpers of the scripts here, in ../../old-disks and in ../../odd-nodes.
module.exports = {
  ...require("./clients"),
  ...require("./clocks"),
  ...require("./disks"),
  ...require("./harness"),
  ...require("./network"),
  ...require("./nodes"),
  ...require("./older-clusters"),
  ...require("./postgres"),
  ...require("./proxy"),
  ...require("./recordings"),
  ...require("./requests"),
  ...require("./stress"),
  ...require("./tenants"),
};
